package config_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAddedServerTrustsWhatItsSiblingsTrust(t *testing.T) {
	cluster := newCluster(t)
	cluster.Servers[0].TLS.CAFile, cluster.Servers[0].TrustForwardedFor = "../../ca.crt", true
	directory, err := config.OpenDirectory(writeCluster(t, cluster))
	testutil.CheckNoError(t, err)
	added, err := directory.AddServer(t.Context(), "europe", "203.0.113.9", "", testHosts)
	testutil.CheckNoError(t, err)
	checkEqual(t, "tls", added.TLS, cluster.Servers[0].TLS)
	checkEqual(t, "trust_forwarded_for", added.TrustForwardedFor, true)
}

// Retirement also excludes a stolen server, so a fix must not accept tokens that the retired key signs afterwards.
func TestGuestTokenStaysValidAfterItsSignerIsRetired(t *testing.T) {
	cluster := newCluster(t)
	directory, err := config.OpenDirectory(writeCluster(t, cluster))
	testutil.CheckNoError(t, err)
	signer := cluster.Servers[0]
	token, err := auth.IssueToken(suite.Standard{}, signer.Secrets.SigningKey, auth.Claims{
		Subject: auth.GuestSubjectPrefix + "1", Region: "europe", Role: auth.Speaker, Speaker: auth.FirstGuestSpeakerID, Expiry: auth.NoExpiry,
	})
	testutil.CheckNoError(t, err)
	verifyToken := func() error {
		_, err := auth.VerifyToken(suite.Standard{}, auth.SelectTokenKeys(&directory.Deployment.Deployment, token), token, time.Now())
		return err
	}
	testutil.CheckNoError(t, verifyToken())
	_, _, err = directory.RetireServer(signer.Name)
	testutil.CheckNoError(t, err)
	bug := knownbug.ExpectFailure(t, "X10", "^the guest's token is refused: .*sign")
	if err := verifyToken(); err != nil {
		bug.Errorf("the guest's token is refused: %v, expected it to be valid until its expiry", err)
	}
}
