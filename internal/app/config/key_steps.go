package config

import (
	"slices"

	"example.com/meshrelay/internal/protocol/deployment"
)

// ListRekeyedServers returns the servers that source and other both list, with different keys.
func (source *Deployment) ListRekeyedServers(other *Deployment) (ids []deployment.ServerID) {
	for regionIndex, region := range source.Regions {
		for index, server := range region.IterateServers() {
			if id, isListed := other.FindServer(server.Name); isListed && other.GetServer(id).StaticKey != server.StaticKey {
				ids = append(ids, deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)})
			}
		}
	}
	return ids
}

// KeyChange is one replacement of a server's keys.
type KeyChange struct {
	id     deployment.ServerID
	server deployment.Server
	// secrets are those of the local server in the reload that had the change.
	secrets deployment.ServerSecrets
}

// QueueKeyChanges returns the changes that lead from loaded to next: those of previous that are still pending, and then the new ones.
// A second replacement of a server's keys does not supersede the first, which other servers may have applied already.
func (loaded *LoadedServer) QueueKeyChanges(next *LoadedServer, previous []KeyChange) (changes []KeyChange) {
	rekeyedIDs := loaded.Deployment.ListRekeyedServers(next.Deployment)
	lastQueued := make(map[deployment.ServerID]deployment.Server)
	for _, change := range previous {
		if slices.Contains(rekeyedIDs, change.id) && change.server.StaticKey != loaded.Deployment.GetServer(change.id).StaticKey {
			changes, lastQueued[change.id] = append(changes, change), change.server
		}
	}
	for _, id := range rekeyedIDs {
		nextID, _ := next.Deployment.FindServer(loaded.Deployment.GetServer(id).Name)
		if server := next.Deployment.Regions[nextID.Region].Servers[nextID.Index]; server.StaticKey != lastQueued[id].StaticKey {
			changes = append(changes, KeyChange{id: id, server: server, secrets: next.Secrets})
		}
	}
	return changes
}

// LimitKeyChanges returns next, a result of MergeReload, if changes, its result of QueueKeyChanges, has at most maxCount entries. Otherwise it
// returns a copy with the keys of loaded and only the first maxCount changes, since servers and participants need known keys to learn new ones.
func (loaded *LoadedServer) LimitKeyChanges(next *LoadedServer, changes []KeyChange, maxCount int) *LoadedServer {
	if len(changes) <= maxCount || loaded.Deployment.CheckSuccessor(next.Deployment) != nil { // Two reloads in a row can change an ID.
		return next
	}
	step := new(*next)
	step.Deployment = new(*next.Deployment)
	step.Deployment.Regions = slices.Clone(next.Deployment.Regions)
	for _, change := range changes[maxCount:] {
		current := loaded.Deployment.Regions[change.id.Region].Servers[change.id.Index]
		step.applyKeyChange(KeyChange{id: change.id, server: current, secrets: loaded.Secrets})
	}
	for _, change := range changes[:maxCount] {
		step.applyKeyChange(change)
	}
	return step
}

// applyKeyChange modifies loaded.Deployment.Regions, which must not be shared.
func (loaded *LoadedServer) applyKeyChange(change KeyChange) {
	region := &loaded.Deployment.Regions[change.id.Region]
	region.Servers = slices.Clone(region.Servers)
	server := &region.Servers[change.id.Index]
	server.StaticKey, server.SigningKey = change.server.StaticKey, change.server.SigningKey
	if change.id == loaded.ID {
		loaded.Secrets = change.secrets
	}
}
