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

// OrderRekeyedServers returns the result of ListRekeyedServers, starting with those of previousOrder in that order.
func (source *Deployment) OrderRekeyedServers(other *Deployment, previousOrder []deployment.ServerID) []deployment.ServerID {
	rekeyedIDs := source.ListRekeyedServers(other)
	var orderedIDs []deployment.ServerID
	for _, id := range slices.Concat(previousOrder, rekeyedIDs) {
		if slices.Contains(rekeyedIDs, id) && !slices.Contains(orderedIDs, id) {
			orderedIDs = append(orderedIDs, id)
		}
	}
	return orderedIDs
}

// LimitKeyChanges returns next, a result of MergeReload, if that replaces the keys of at most maxCount servers of loaded. Otherwise it
// returns a copy in which only the first maxCount have new keys, since servers and participants need known keys to learn new ones.
// ids is the result of OrderRekeyedServers for the two deployments.
func (loaded *LoadedServer) LimitKeyChanges(next *LoadedServer, ids []deployment.ServerID, maxCount int) *LoadedServer {
	if len(ids) <= maxCount || loaded.Deployment.CheckSuccessor(next.Deployment) != nil { // Two reloads in a row can change an ID.
		return next
	}
	step := new(*next)
	step.Deployment = new(*next.Deployment)
	step.Deployment.Regions = slices.Clone(next.Deployment.Regions)
	for _, id := range ids[maxCount:] {
		region, current := &step.Deployment.Regions[id.Region], loaded.Deployment.GetServer(id)
		region.Servers = slices.Clone(region.Servers)
		region.Servers[id.Index].StaticKey, region.Servers[id.Index].SigningKey = current.StaticKey, current.SigningKey
		if id == loaded.ID {
			step.Secrets = loaded.Secrets
		}
	}
	return step
}
