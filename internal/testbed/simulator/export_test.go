package simulator

import "example.com/meshrelay/internal/protocol/deployment"

// GetDeployment returns the deployment that every node starts with.
func (simulation *Simulation) GetDeployment() *deployment.Deployment {
	return simulation.credentials.Deployment
}
