package browsertest

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// forwardWithUplinkDelay connects client to address until either closes. It delays what client sends by delay.
func forwardWithUplinkDelay(client net.Conn, address string, delay time.Duration) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(client, server) // Any error ends the connection.
		_ = client.Close()
	}()
	type segment struct {
		data     []byte
		sendTime time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer close(segments)
		for {
			buffer := make([]byte, 4096)
			byteCount, err := client.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{buffer[:byteCount], time.Now().Add(delay)}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.sendTime))
		_, _ = server.Write(next.data) // The copy above notices a closed connection.
	}
}

// The round trip makes the clock offset uncertain by 120 ms, so the core releases audio about 70 ms earlier.
func TestPageRendersAudioAsEarlyAsItsCoreReleasesIt(t *testing.T) {
	t.Parallel()
	const roundTrip = 240 * time.Millisecond
	// The lead of a batch's first block is 120 ms, and the render margin 32 ms. A busy machine only shortens their sum.
	const maxLeadMs, blockCount = 160, 50
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.CheckNoError(t, err)
	defer listener.Close()
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1, EditCluster: func(files *config.Cluster) {
		server := &files.Deployment.Regions[0].Servers[0]
		address, proxyURL := strings.TrimPrefix(server.URL, "http://"), "http://"+listener.Addr().String()
		files.Servers[0].Listen.HTTP, server.URL, files.Agent.Servers = address, proxyURL, []string{proxyURL}
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go forwardWithUplinkDelay(client, address, roundTrip)
			}
		}()
	}})
	startClipSpeaker(t, cluster)
	const recordLeads = `window.leads = [];
		window.AudioWorkletNode = class extends AudioWorkletNode {
			port = {postMessage: (blockPort) => (blockPort.onmessage = ({data}) => leads.push(data[0].renderTime - data[0].sendTime))};
		}`
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), recordLeads, "delete window.RTCPeerConnection")
	viewer.click("#join")
	viewer.waitForTrue(fmt.Sprint("leads.length >= ", blockCount))
	if median := getValue[float64](viewer, "leads.toSorted((left, right) => left - right)[leads.length >> 1]"); median > maxLeadMs {
		t.Errorf("blocks are rendered %.0f ms after their release at the median, expected at most %d ms", median, maxLeadMs)
	}
}
