package branding_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"image"
	"image/color/palette"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newNoise returns an image that no format compresses well.
func newNoise(width, height int) *image.NRGBA {
	noise := image.NewNRGBA(image.Rect(0, 0, width, height))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise.Pix) // It never fails.
	for index := 3; index < len(noise.Pix); index += 4 {
		noise.Pix[index] = 255
	}
	return noise
}

func encodePNG(t testing.TB, source image.Image) []byte {
	var encoded bytes.Buffer
	testutil.CheckNoError(t, png.Encode(&encoded, source))
	return encoded.Bytes()
}

// serverPair is a region of two servers that run the meeting q1.
type serverPair struct {
	services      [2]*branding.Service
	isPartitioned atomic.Bool
}

func startServerPair(t testing.TB) *serverPair {
	pair, names := &serverPair{}, []string{"a", "b"}
	var stores [2]*textlog.Store
	for index := range stores {
		stores[index] = textlog.NewStore(textlog.Config{
			DataDirectory: t.TempDir(), Meeting: "q1", Peers: names[1-index : 2-index], Logger: slog.New(slog.DiscardHandler),
			GetPolicies: func() func(string) textlog.Policy { return func(string) textlog.Policy { return textlog.Policy{} } },
			SendPush: func(ctx context.Context, _ string, push textlog.Push) (textlog.PushReply, error) {
				if pair.isPartitioned.Load() {
					return textlog.PushReply{}, errors.New("partitioned")
				}
				return stores[1-index].HandlePush(ctx, push)
			},
		})
		pair.services[index] = branding.NewService(stores[index])
	}
	var tasks sync.WaitGroup
	for _, store := range stores {
		tasks.Go(func() { store.Run(t.Context()) })
	}
	t.Cleanup(func() {
		tasks.Wait()
		time.Sleep(100 * time.Millisecond) // A log's writer ends one batch interval after its last write.
	})
	return pair
}

func sendChange(t testing.TB, service *branding.Service, change branding.Change) *httptest.ResponseRecorder {
	body, err := json.Marshal(change)
	testutil.CheckNoError(t, err)
	response := httptest.NewRecorder()
	httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		return service.ServeChange(writer, request, "q2")
	}).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/", bytes.NewReader(body)))
	return response
}

func fetchImage(t testing.TB, service *branding.Service, path string) *httptest.ResponseRecorder {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	service.Mount(mux)
	mux.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	return response
}

func checkStatus(t testing.TB, response *httptest.ResponseRecorder, expected int) {
	t.Helper()
	if response.Code != expected {
		t.Fatalf("status is %d with %.200q, expected %d", response.Code, response.Body, expected)
	}
}

func TestConfirmedImageIsOnTheOtherServerUntilItIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := startServerPair(t)
		picture, err := branding.WaitingImageLimit.ConvertImage(encodePNG(t, newNoise(1280, 720)))
		testutil.CheckNoError(t, err)
		for range 2 { // The second request is a retry, after the log was unloaded.
			checkStatus(t, sendChange(t, pair.services[0], branding.Change{WaitingImage: &picture}), http.StatusOK)
			pair.isPartitioned.Store(true)
			response := fetchImage(t, pair.services[1], pair.services[1].DescribeBranding("q2").WaitingImagePath)
			if header := response.Header(); !bytes.Equal(response.Body.Bytes(), picture) || header.Get("Content-Type") != "image/jpeg" ||
				header.Get("X-Content-Type-Options") != "nosniff" || !strings.Contains(header.Get("Cache-Control"), "immutable") {
				t.Fatalf("the response has %d bytes and %v, expected the cacheable JPEG of %d bytes", response.Body.Len(), header, len(picture))
			}
			pair.isPartitioned.Store(false)
			time.Sleep(5 * time.Second)
		}
		if actual := pair.services[1].GetSentBytes(); actual != uint64(2*len(picture)) {
			t.Errorf("%d bytes are counted, expected %d", actual, 2*len(picture))
		}
		path := pair.services[0].DescribeBranding("q2").WaitingImagePath
		checkStatus(t, fetchImage(t, pair.services[0], strings.Replace(path, "q2", "q1", 1)), http.StatusNotFound)
		checkStatus(t, sendChange(t, pair.services[1], branding.Change{WaitingImage: &[]byte{}}), http.StatusOK)
		checkStatus(t, fetchImage(t, pair.services[0], path), http.StatusNotFound)
	})
}

func TestChangesInAPartitionAreUnconfirmedAndThenMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, logo := startServerPair(t), encodePNG(t, newNoise(40, 40))
		pair.isPartitioned.Store(true)
		checkStatus(t, sendChange(t, pair.services[0], branding.Change{Color: new("111"), Logo: &logo}), http.StatusServiceUnavailable)
		checkStatus(t, sendChange(t, pair.services[1], branding.Change{Color: new(" #0A66C2 ")}), http.StatusServiceUnavailable)
		pair.isPartitioned.Store(false)
		time.Sleep(10 * time.Second)
		for index, service := range pair.services {
			if actual := service.DescribeBranding("q2"); actual.Color != "#0a66c2" || !bytes.Equal(fetchImage(t, service, actual.LogoPath).Body.Bytes(), logo) {
				t.Errorf("server %d has %+v, expected the later color and the logo", index, actual)
			}
		}
	})
}

func TestInvalidChangesAreRefusedWithTheirCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, logo := startServerPair(t).services[0], encodePNG(t, newNoise(40, 40))
		for expected, change := range map[string]branding.Change{
			"nothing to change":            {},
			"expected hexadecimal RGB":     {Color: new("red; background: url(x)"), Logo: &logo},
			"logo is no whole PNG or JPEG": {Color: new("fff"), Logo: new([]byte(`<svg xmlns="http://www.w3.org/2000/svg"><script/></svg>`))},
			"waiting_image is no whole":    {WaitingImage: new(logo[:len(logo)/2])},
			"has 385x10 pixels":            {Logo: new(encodePNG(t, image.NewGray(image.Rect(0, 0, 385, 10))))},
			"expected at most 32768":       {Logo: new(encodePNG(t, newNoise(384, 84)))},
			"at most 524288 bytes":         {WaitingImage: new(make([]byte, 400_000))},
		} {
			if response := sendChange(t, service, change); response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), expected) {
				t.Errorf("the response is %d with %q, expected 400 with %q", response.Code, response.Body, expected)
			}
		}
		if actual := service.DescribeBranding("q2"); actual != (branding.Description{}) {
			t.Errorf("the branding is %+v, expected no part of a refused change", actual)
		}
	})
}

func TestReplacedImagesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, picture := startServerPair(t).services[0], encodePNG(t, newNoise(260, 260))
		changeCount := 0
		for ; changeCount < 100 && sendChange(t, service, branding.Change{WaitingImage: &picture}).Code == http.StatusOK; changeCount++ {
		}
		if changeCount < 70 || changeCount == 100 {
			t.Errorf("%d changes of %d bytes were accepted, expected 70 to 99", changeCount, len(picture))
		}
		checkStatus(t, sendChange(t, service, branding.Change{WaitingImage: &[]byte{}}), http.StatusOK)
	})
}

func TestUsersImagesAreConvertedUprightAndWithinTheLimit(t *testing.T) {
	var photo, animation bytes.Buffer
	testutil.CheckNoError(t, jpeg.Encode(&photo, newNoise(400, 200), nil))
	testutil.CheckNoError(t, gif.Encode(&animation, image.NewPaletted(image.Rect(0, 0, 30, 20), palette.Plan9), nil))
	// An APP1 segment with the Exif orientation 6, which is a quarter turn.
	const exif = "\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	for name, test := range map[string]struct {
		source   []byte
		expected image.Point
	}{
		"photo":          {photo.Bytes(), image.Pt(168, 84)},
		"rotated photo":  {slices.Concat(photo.Bytes()[:2], []byte(exif), photo.Bytes()[2:]), image.Pt(42, 84)},
		"small GIF":      {animation.Bytes(), image.Pt(30, 20)},
		"16 bit PNG":     {encodePNG(t, image.NewNRGBA64(image.Rect(0, 0, 768, 84))), image.Pt(384, 42)},
		"incompressible": {encodePNG(t, newNoise(384, 84)), image.Pt(384, 84)},
		"trailing text":  {append(encodePNG(t, newNoise(8, 8)), "<script>"...), image.Pt(8, 8)},
	} {
		converted, err := branding.LogoLimit.ConvertImage(test.source)
		testutil.CheckNoError(t, err)
		config, _, err := image.DecodeConfig(bytes.NewReader(converted))
		if err != nil || image.Pt(config.Width, config.Height) != test.expected || len(converted) > 32<<10 ||
			bytes.Contains(converted, []byte("Exif")) || bytes.Contains(converted, []byte("<script>")) {
			t.Errorf("%s: the result has %dx%d pixels and %d bytes (error: %v), expected %v, 32 KiB and no metadata", name, config.Width, config.Height, len(converted), err, test.expected)
		}
	}
	for expected, source := range map[string][]byte{
		"export an SVG": []byte("<svg/>"), "not a PNG": nil, "is damaged": photo.Bytes()[:photo.Len()/2],
		"65535x65535 pixels": []byte("GIF89a\xff\xff\xff\xff\x00\x00\x00"),
	} {
		if _, err := branding.LogoLimit.ConvertImage(source); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

// BenchmarkAttendeeVisit measures the description and both images at their limits, for one attendee over HTTP/2 and TLS. It includes the client.
func BenchmarkAttendeeVisit(b *testing.B) {
	service, mux := startServerPair(b).services[0], http.NewServeMux()
	logo, picture := encodePNG(b, newNoise(128, 84)), encodePNG(b, newNoise(260, 260))
	checkStatus(b, sendChange(b, service, branding.Change{Logo: &logo, WaitingImage: &picture}), http.StatusOK)
	service.Mount(mux)
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	b.Cleanup(server.Close)
	b.SetBytes(int64(len(logo) + len(picture)))
	for b.Loop() {
		description := service.DescribeBranding("q2")
		for _, path := range []string{description.LogoPath, description.WaitingImagePath} {
			response, err := httpapi.SendRequest(b.Context(), server.Client(), http.MethodGet, server.URL+path, "", nil)
			testutil.CheckNoError(b, err)
			_, err = io.Copy(io.Discard, response.Body)
			testutil.CheckNoError(b, errors.Join(err, response.Body.Close()))
		}
	}
}
