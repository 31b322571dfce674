package main

import (
	"cmp"
	"fmt"
	"net/netip"

	"example.com/meshrelay/internal/app/studio"
)

type studioFlags struct {
	RTMP       bool           `name:"rtmp" help:"Also accept H.264 and AAC by RTMP, at 127.0.0.1:1935. It needs ffmpeg."`
	SRT        bool           `name:"srt" help:"The same by SRT, at 127.0.0.1:7394."`
	ListenRTMP netip.AddrPort `name:"listen-rtmp" placeholder:"IP:PORT" help:"Like --rtmp, at this address. One that other machines can reach needs --rtmp-no-tls."`
	ListenSRT  netip.AddrPort `name:"listen-srt" placeholder:"IP:PORT" help:"Like --srt, at this address."`
	RTMPNoTLS  bool           `name:"rtmp-no-tls" help:"Accept that the stream key and the media, also from backstage, cross the network unencrypted."`
}

func (flags *studioFlags) getStudioAddresses() (studio.Addresses, error) {
	addresses := studio.Addresses{RTMP: flags.ListenRTMP, SRT: flags.ListenSRT}
	if flags.RTMP {
		addresses.RTMP = cmp.Or(addresses.RTMP, netip.MustParseAddrPort("127.0.0.1:1935"))
	}
	if flags.SRT {
		addresses.SRT = cmp.Or(addresses.SRT, netip.MustParseAddrPort("127.0.0.1:7394"))
	}
	if addresses.RTMP.IsValid() && !addresses.RTMP.Addr().IsLoopback() && !flags.RTMPNoTLS {
		return addresses, fmt.Errorf("--listen-rtmp is %v, expected a loopback address, since RTMP is unencrypted; use --listen-srt, or on a trusted network add --rtmp-no-tls", addresses.RTMP)
	}
	return addresses, nil
}
