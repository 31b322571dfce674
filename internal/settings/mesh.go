package settings

// Mesh configures how attendees exchange chunks.
type Mesh struct {
	// MainStripeCount is the number of stripes into which main video is split.
	MainStripeCount int `yaml:"main_stripes"`
}

// Egress configures what servers send to attendees.
type Egress struct {
	// Cap is the largest share of the delivered bytes that servers send.
	Cap float64 `yaml:"cap"`
}

func getDefaultMesh() Mesh { return Mesh{MainStripeCount: 4} }

func getDefaultEgress() Egress { return Egress{Cap: 0.25} }

func (settings *Settings) checkMesh() []error {
	return []error{
		checkRange("mesh.main_stripes", settings.Mesh.MainStripeCount, 1, 8),
		checkRange("egress.cap", settings.Egress.Cap, 0.01, 100),
	}
}
