package config

import (
	"fmt"
	"reflect"
	"slices"
)

// MergeReload returns what a running server with loaded can take of reloaded, and the keys whose change needs a restart instead. It
// fails if reloaded is of another installation or server, or renumbers servers.
func (loaded *LoadedServer) MergeReload(reloaded *LoadedServer) (merged *LoadedServer, deferredKeys []string, err error) {
	current, next := loaded.Deployment, *reloaded.Deployment
	if err := current.CheckSuccessor(&next); err != nil {
		return nil, nil, err
	}
	if reloaded.Name != loaded.Name {
		return nil, nil, fmt.Errorf("name is %q, expected the running server's name %q", reloaded.Name, loaded.Name)
	}
	merged = new(*reloaded)
	merged.Deployment = &next
	// Participants hold the settings and the meeting, and start_live would put a waiting meeting on air.
	deferredKeys = slices.Concat(
		keepValue("meeting", &next.Meeting, current.Meeting), keepValue("settings", &next.Settings, current.Settings),
		keepValue("start_live", &merged.StartLive, loaded.StartLive), keepValue("data_directory", &merged.DataDirectory, loaded.DataDirectory))
	if acmeKeys := keepValue("tls.acme", &merged.TLS.ACME, loaded.TLS.ACME); acmeKeys != nil { // The files and ACME exclude each other.
		merged.TLS, deferredKeys = loaded.TLS, append(deferredKeys, acmeKeys...)
	}
	return merged, append(deferredKeys, keepValue("listen.acme", &merged.Listen.ACME, loaded.Listen.ACME)...), nil
}

// keepValue sets target to current, and returns key if that changes it.
func keepValue[T any](key string, target *T, current T) []string {
	if reflect.DeepEqual(*target, current) {
		return nil
	}
	*target = current
	return []string{key}
}

// CheckSuccessor returns an error unless next has the authority key and the regions of source, and the servers of both have the same IDs.
func (source *Deployment) CheckSuccessor(next *Deployment) error {
	if !source.AuthorityKey.Equal(next.AuthorityKey) {
		return fmt.Errorf("%s has another authority_key, expected the file of this installation", DeploymentFileName)
	}
	if actual, expected := next.GetRegionNames(), source.GetRegionNames(); !slices.Equal(actual, expected) {
		return fmt.Errorf("regions are %q, expected %q; other regions need a restart of all servers", actual, expected)
	}
	for regionIndex, region := range source.Regions {
		for index, server := range region.IterateServers() {
			if id, isListed := next.FindServer(server.Name); isListed && (int(id.Region) != regionIndex || int(id.Index) != index) {
				return fmt.Errorf("server %s has the id %d in %s, expected %d in %s", server.Name, id.Index+1, next.Regions[id.Region].Name, index+1, region.Name)
			}
		}
	}
	return nil
}

// KeepServerKeys returns next, a result of MergeReload, if it replaces no server's keys. Otherwise it returns a copy with the keys of loaded.
func (loaded *LoadedServer) KeepServerKeys(next *LoadedServer) *LoadedServer {
	kept := new(*next)
	kept.Deployment, kept.Secrets = new(*next.Deployment), loaded.Secrets
	kept.Deployment.Regions = slices.Clone(next.Deployment.Regions)
	for index := range kept.Deployment.Regions {
		region := &kept.Deployment.Regions[index]
		region.Servers = slices.Clone(region.Servers)
		for _, server := range region.IterateServers() {
			if id, isListed := loaded.Deployment.FindServer(server.Name); isListed {
				current := loaded.Deployment.GetServer(id)
				server.StaticKey, server.SigningKey = current.StaticKey, current.SigningKey
			}
		}
	}
	if reflect.DeepEqual(kept.Deployment, next.Deployment) {
		return next
	}
	return kept
}

// HasServerKeys reports whether each server that both list has the same keys in loaded and in other.
func (loaded *LoadedServer) HasServerKeys(other *Deployment) bool {
	return loaded.KeepServerKeys(&LoadedServer{Deployment: other}).Deployment == other
}

// EncodeKeyFile returns Secrets in the format of KeyFile.
func (loaded *LoadedServer) EncodeKeyFile() ([]byte, error) {
	return encodeServerSecrets(loaded.Name, loaded.Secrets)
}

// LoadEarlierKeys returns loaded with the keys of an earlier deployment file and key file of that server, as KeepServerKeys does.
func (loaded *LoadedServer) LoadEarlierKeys(deploymentPath, keyPath string) (*LoadedServer, error) {
	earlier, err := LoadDeployment(deploymentPath)
	if err != nil {
		return nil, err
	}
	if _, isListed := earlier.FindServer(loaded.Name); !isListed {
		return nil, fmt.Errorf("%s lacks server %q, expected an earlier file of that server", deploymentPath, loaded.Name)
	}
	if err := earlier.CheckSuccessor(loaded.Deployment); err != nil {
		return nil, err
	}
	secrets, err := loadServerSecrets(keyPath, earlier.GetServer(loaded.ID))
	if err != nil {
		return nil, err
	}
	return (&LoadedServer{Deployment: earlier, Secrets: secrets}).KeepServerKeys(loaded), nil
}
