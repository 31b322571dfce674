package control

// GetParentIDs returns the latest entries that the issuer had when it issued entry. The caller must not modify the result.
func (entry *Entry) GetParentIDs() []EntryID { return entry.parents }
