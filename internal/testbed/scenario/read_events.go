package scenario

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// actionKeys lists the keys of each action besides "at" and "action".
var actionKeys = map[Action][]string{
	ActionJoin:            {"region", "count", "over"},
	ActionLeave:           {"select", "silent", "over"},
	ActionPause:           {"select", "for"},
	ActionDegrade:         append([]string{"select", "for"}, accessKeys...),
	ActionChangeAddress:   {"select"},
	ActionChangeLanguage:  {"select", "language"},
	ActionRewind:          {"select", "by", "over", "speed"},
	ActionMisbehave:       {"select", "for", "mode"},
	ActionSwitchSpeaker:   {"count", "interval"},
	ActionRestartSpeaker:  {"for"},
	ActionDegradeSpeaker:  append([]string{"for"}, accessKeys...),
	ActionKillServer:      {"server", "for", "disk"},
	ActionPauseServer:     {"server", "for"},
	ActionIsolateServer:   {"server", "for", "from"},
	ActionPartition:       {"regions", "for"},
	ActionDegradeBackbone: append([]string{"between", "for"}, linkKeys...),
}

func (reader *reader) readEvents(source field) {
	allKeys := slices.Concat(append(slices.Collect(maps.Values(actionKeys)), []string{"at", "action"})...)
	slices.Sort(allKeys)
	allKeys = slices.Compact(allKeys)
	for _, item := range source.readList(0, maxListLength) {
		action := readChoice(item.readMapping(allKeys...).getField("action"), slices.Sorted(maps.Keys(actionKeys))...)
		fields := item.readMapping(append([]string{"at", "action"}, actionKeys[action]...)...)
		reader.scenario.Events = append(reader.scenario.Events, reader.readEvent(action, fields))
	}
	slices.SortStableFunc(reader.scenario.Events, func(left, right Event) int { return cmp.Compare(left.At, right.At) })
}

func (reader *reader) readEvent(action Action, fields mapping) Event {
	readPeriod := func(source field) time.Duration { return source.readDuration(time.Millisecond, maxRunTime) }
	event := Event{
		Action:   action,
		At:       fields.getField("at").readDuration(0, reader.scenario.Duration),
		For:      readOptional(fields.getField("for"), 0, readPeriod),
		Over:     readOptional(fields.getField("over"), 0, func(over field) time.Duration { return over.readDuration(0, maxRunTime) }),
		IsSilent: readOptional(fields.getField("silent"), false, field.readBoolean),
	}
	if slices.Contains(actionKeys[action], "select") {
		event.Select = reader.readSelection(fields.getField("select"))
	}
	if slices.Contains(actionKeys[action], "server") {
		event.Server = reader.readServer(fields.getField("server"))
	}
	switch action {
	case ActionJoin:
		event.Region = readFilter(fields.getField("region"), reader.regionNames)
		event.Count = fields.getField("count").readInteger(1, maxAttendeeCount)
	case ActionDegrade, ActionDegradeSpeaker:
		if event.Access = readAccessOverride(fields); event.Access == (AccessOverride{}) {
			fields.reportError("%s changes nothing, expected at least one of %v", fields.path, accessKeys)
		}
	case ActionChangeLanguage:
		event.Language = reader.readEventLanguage(fields.getField("language"))
	case ActionRewind:
		event.By = readPeriod(fields.getField("by"))
		event.Speed = readOptional(fields.getField("speed"), 1, func(speed field) float64 { return speed.readNumber(1, 2) })
	case ActionMisbehave:
		event.Mode = readChoice(fields.getField("mode"), MisbehaviorCorrupt, MisbehaviorWithhold, MisbehaviorGreedy)
	case ActionSwitchSpeaker:
		event.Count = readOptional(fields.getField("count"), 1, func(count field) int { return count.readInteger(1, maxSwitchCount) })
		if interval := fields.getField("interval"); interval.isSet() || event.Count > 1 {
			event.Interval = readPeriod(interval)
		}
	case ActionKillServer:
		event.Disk = readOptional(fields.getField("disk"), DiskKept, func(disk field) DiskState { return readChoice(disk, DiskKept, DiskOld, DiskEmpty) })
	case ActionIsolateServer:
		from := fields.getField("from")
		event.IsFromServersOnly = from.isSet() && readChoice(from, "everybody", "servers") == "servers"
	case ActionPartition:
		for _, item := range fields.getField("regions").readList(1, len(reader.regionNames)) {
			event.Regions = append(event.Regions, item.readIndex(reader.regionNames))
		}
	case ActionDegradeBackbone:
		event.Between = readRegionPair(fields.getField("between"), reader.regionNames)
		if event.Link = readLinkOverride(fields); event.Link == (LinkOverride{}) {
			fields.reportError("%s changes nothing, expected at least one of %v", fields.path, linkKeys)
		}
	default: // The action has only the keys that are read above.
	}
	return event
}

func readFilter(source field, names []string) int {
	if !source.isSet() || findName(names, source.getScalar()) < 0 && source.getScalar() == "all" {
		return Any
	}
	return source.readIndex(names)
}

func (reader *reader) readSelection(source field) Selection {
	fields := source.readMapping("region", "class", "share", "count", "order")
	selection := Selection{
		Region: readFilter(fields.getField("region"), reader.regionNames),
		Class:  readFilter(fields.getField("class"), reader.classNames),
		Order: readOptional(fields.getField("order"), OrderRandom, func(order field) Order {
			return readChoice(order, OrderRandom, OrderTopUploaders, OrderSites)
		}),
	}
	switch share, count := fields.getField("share"), fields.getField("count"); {
	case share.isSet() && count.isSet():
		source.reportError("%s has both share and count, expected one of them", source.path)
	case count.isSet():
		selection.Count = count.readInteger(0, maxAttendeeCount)
	default:
		selection.Share = readOptional(share, 1, field.readShare)
	}
	classes := reader.scenario.AccessClasses
	if selection.Class != Any {
		classes = classes[selection.Class : selection.Class+1]
	}
	if selection.Order == OrderSites && !slices.ContainsFunc(classes, func(class AccessClass) bool { return class.Site.Size > 0 }) {
		fields.getField("order").rejectValue("random or top_uploaders, since no selected class has a site")
	}
	return selection
}

func (reader *reader) readServer(source field) ServerSelection {
	fields := source.readMapping("region", "index")
	server := ServerSelection{Region: fields.getField("region").readIndex(reader.regionNames), Index: BusiestServer}
	index, serverCount := fields.getField("index"), reader.scenario.Regions[server.Region].ServerCount
	if findName([]string{"busiest"}, index.getScalar()) < 0 {
		if _, err := index.parseInteger(); err != nil {
			index.rejectValue("busiest or an integer from 0 to %d", serverCount-1)
		}
		server.Index = index.readInteger(0, serverCount-1)
	}
	return server
}
