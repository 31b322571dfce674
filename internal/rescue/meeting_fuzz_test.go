package rescue_test

import (
	"testing"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/rescue"
)

func FuzzReportKeepsTheLimitFinite(f *testing.F) {
	f.Add([]byte{1, 0, 0xe8, 0x07, 0x80, 0x80, 0x40, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, report []byte) {
		model := newMeetingModel(0, lowRate)
		budget := model.budgets[0]
		for range 8 {
			model.now = model.now.Add(rescue.SlotDuration)
			reader := binenc.NewReader(report)
			budget.SetCellUsage(model.now, 0, rescue.Usage{AttendeeCount: 100, DeliveredRate: 100 * lowRate, EgressRate: 10 * lowRate}, lowRate)
			budget.ReadReport(model.now, deployment.ServerID{Region: 1}, &reader)
			if limit := budget.UpdateLimit(model.now); !(limit >= 0 && limit <= rescue.Unlimited) {
				t.Fatalf("the limit after report %x is %v, expected a finite rate of at least 0", report, limit)
			}
			reader = binenc.NewReader(budget.AppendReport(model.now, nil))
			if model.budgets[2].ReadReport(model.now, deployment.ServerID{}, &reader); reader.GetError() != nil {
				t.Fatalf("the own report after report %x has error %v, expected none", report, reader.GetError())
			}
		}
	})
}
