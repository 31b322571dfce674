package branding

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"net/http"

	"github.com/kovidgoyal/imaging"
)

// MaxSourceBytes and maxSourcePixelCount are above the photos of cameras.
const MaxSourceBytes, maxSourcePixelCount = 50 << 20, 64_000_000

// ImageLimit bounds an image that every attendee downloads.
type ImageLimit struct{ width, height, sizeBytes int }

// The logo is shown 28 CSS pixels high, and the waiting image on the stage.
var (
	LogoLimit         = ImageLimit{width: 384, height: 84, sizeBytes: 32 << 10}
	WaitingImageLimit = ImageLimit{width: 1280, height: 720, sizeBytes: 200 << 10}
)

// pageBackground is --background in base.css.
var pageBackground = color.RGBA{R: 0x0d, G: 0x11, B: 0x17, A: 0xff}

// ConvertImage returns source upright, in sRGB, without its metadata and within the limit: as a PNG if that fits, and otherwise as a JPEG.
func (limit ImageLimit) ConvertImage(source []byte) ([]byte, error) {
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("the image has over %d bytes, expected a smaller file", MaxSourceBytes)
	}
	config, _, err := image.DecodeConfig(bytes.NewReader(source))
	switch {
	case errors.Is(err, image.ErrFormat):
		return nil, errors.New("the file is not a PNG, JPEG, GIF or WebP image; export an SVG or PDF as a PNG")
	case err == nil && int64(config.Width)*int64(config.Height) > maxSourcePixelCount:
		return nil, fmt.Errorf("the image has %dx%d pixels, expected at most %d in all", config.Width, config.Height, maxSourcePixelCount)
	}
	decoded, err := imaging.Decode(bytes.NewReader(source), imaging.Backends(imaging.GO_IMAGE))
	if err != nil {
		return nil, fmt.Errorf("the image is damaged: %w", err)
	}
	scaled := imaging.Clone(imaging.Fit(decoded, limit.width, limit.height, imaging.Lanczos))
	var encoded bytes.Buffer
	err = (&png.Encoder{CompressionLevel: png.BestCompression}).Encode(&encoded, scaled)
	for quality := 85; err == nil && encoded.Len() > limit.sizeBytes && quality > 0; quality -= 10 {
		encoded.Reset()
		err = jpeg.Encode(&encoded, imaging.PasteOntoBackground(scaled, pageBackground), &jpeg.Options{Quality: quality})
	}
	return encoded.Bytes(), err
}

// checkImage accepts only a whole PNG or JPEG within the limit. Neither format can run a script.
func (limit ImageLimit) checkImage(data []byte) error {
	if len(data) > limit.sizeBytes {
		return fmt.Errorf("has %d bytes, expected at most %d", len(data), limit.sizeBytes)
	}
	decodeConfig, decode := png.DecodeConfig, png.Decode
	if http.DetectContentType(data) == "image/jpeg" {
		decodeConfig, decode = jpeg.DecodeConfig, jpeg.Decode
	}
	config, err := decodeConfig(bytes.NewReader(data))
	if err == nil && (config.Width > limit.width || config.Height > limit.height) {
		return fmt.Errorf("has %dx%d pixels, expected at most %dx%d", config.Width, config.Height, limit.width, limit.height)
	}
	if err == nil {
		_, err = decode(bytes.NewReader(data))
	}
	if err != nil {
		return fmt.Errorf("is no whole PNG or JPEG: %w", err)
	}
	return nil
}
