package config

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/base/strictyaml"
)

const (
	// MembershipFileName is the file of a data directory that has the latest signed membership.
	MembershipFileName = "membership.json"
	// MembershipPath takes a signed membership by PUT. GET returns the server's, if its generation exceeds the query parameter "after".
	MembershipPath = "/api/membership"
)

// ErrNotMember reports that a membership lacks the server.
var ErrNotMember = errors.New("the server is no longer in the deployment")

// membershipSignatureOptions selects Ed25519ctx, so that no signature is also valid for a token.
var membershipSignatureOptions = &ed25519.Options{Context: "meshrelay membership 1"}

// signedMembership is a deployment file with the signature of a key that signs tokens. A server takes the regions, the retired
// servers and the parking from it, in place of those of a deployment file with a lower generation.
type signedMembership struct {
	DeploymentFile []byte `json:"deployment_file"`
	Signature      []byte `json:"signature"`
}

// SignMembership returns what servers store in MembershipFileName.
func (source *Deployment) SignMembership(authorityKey ed25519.PrivateKey) (_ []byte, err error) {
	var signed signedMembership
	if signed.DeploymentFile, err = source.Encode(); err != nil {
		return nil, err
	}
	if signed.Signature, err = authorityKey.Sign(nil, signed.DeploymentFile, membershipSignatureOptions); err != nil {
		return nil, err
	}
	return json.Marshal(signed)
}

// ParseMembership decodes a result of SignMembership, if it has a signature that source accepts and can succeed source.
func (source *Deployment) ParseMembership(data []byte) (*Deployment, error) {
	var signed signedMembership
	if err := json.Unmarshal(data, &signed); err != nil {
		return nil, fmt.Errorf("parse membership: %w", err)
	}
	if !slices.ContainsFunc(source.GetTokenKeys(), func(key ed25519.PublicKey) bool {
		return ed25519.VerifyWithOptions(key, signed.DeploymentFile, signed.Signature, membershipSignatureOptions) == nil
	}) {
		return nil, errors.New("the membership has no valid signature, expected that of a key that signs this deployment's links")
	}
	document, err := strictyaml.Parse(MembershipFileName, signed.DeploymentFile)
	if err != nil {
		return nil, err
	}
	membership, err := decodeDeployment(document)
	if err != nil {
		return nil, err
	}
	return membership, source.CheckSuccessor(membership)
}

// ComputeMembershipDigest returns a value that is equal for deployments with the same servers and parking.
func (source *Deployment) ComputeMembershipDigest() string {
	file := source.convertToFile()
	encoded, _ := json.Marshal([]any{file.Regions, file.Parking}) // It is plain data.
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// ApplyMembership returns loaded with the servers of membership, or loaded itself if membership is nil or has no higher generation.
// It returns ErrNotMember if membership lacks the server.
func (loaded *LoadedServer) ApplyMembership(membership *Deployment) (*LoadedServer, error) {
	if membership == nil || membership.Parking.Generation <= loaded.Deployment.Parking.Generation {
		return loaded, nil
	}
	if err := loaded.Deployment.CheckSuccessor(membership); err != nil {
		return nil, err
	}
	if _, isListed := membership.FindServer(loaded.Name); !isListed {
		return nil, ErrNotMember
	}
	if own, listed := loaded.Deployment.GetServer(loaded.ID), membership.GetServer(loaded.ID); own.StaticKey != listed.StaticKey || own.URL != listed.URL ||
		own.IngestAddress != listed.IngestAddress || !slices.Equal(own.CellAddresses, listed.CellAddresses) {
		return nil, fmt.Errorf("the membership has other keys or addresses for %s than %s, expected the same; copy the server's files to its host", loaded.Name, loaded.DeploymentFile)
	}
	applied := new(*loaded)
	applied.Deployment = new(*loaded.Deployment)
	applied.Deployment.Regions, applied.Deployment.RetiredServers, applied.Deployment.Parking = membership.Regions, membership.RetiredServers, membership.Parking
	return applied, nil
}

// ReadStoredMembership returns the contents of MembershipFileName in the server's data directory, and what they decode to.
func (loaded *LoadedServer) ReadStoredMembership() (data []byte, membership *Deployment, err error) {
	if data, err = os.ReadFile(filepath.Join(loaded.DataDirectory, MembershipFileName)); err == nil {
		membership, err = loaded.Deployment.ParseMembership(data)
	}
	if err != nil {
		return nil, nil, err
	}
	return data, membership, nil
}

// ApplyStoredMembership is ApplyMembership for ReadStoredMembership. After an error of either, which the server logs, it returns loaded.
func (loaded *LoadedServer) ApplyStoredMembership() *LoadedServer {
	_, membership, _ := loaded.ReadStoredMembership()
	if applied, err := loaded.ApplyMembership(membership); err == nil {
		return applied
	}
	return loaded
}
