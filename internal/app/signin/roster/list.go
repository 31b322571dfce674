package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

// ListOptions holds the flags of `meshrelay token` that say how to read a list of people.
type ListOptions struct {
	// Role and Region apply to rows that have none.
	Role, Region string
	// Language is that of all interpreters.
	Language media.Language
	// AllowedRoles lists the roles that rows may have, besides attendee, speaker and Role.
	AllowedRoles []auth.Role
	// Columns maps a field, such as "email", to its heading.
	Columns        map[string]string
	IgnoredColumns []string
	// Regions maps a value of the region column to a region of the deployment.
	Regions          map[string]string
	SkipsInvalidRows bool
}

// List is the result of LoadPeople.
type List struct {
	People []auth.Claims
	// Notes tells the operator which columns and rows were not used.
	Notes []string
}

// listReader holds what LoadPeople has decided about one file.
type listReader struct {
	List
	issuer  *Issuer
	options *ListOptions
	table   *csvtable.Table
	// regions is ListOptions.Regions with normalized keys.
	regions                                   map[string]string
	defaultRole                               auth.Role
	usesRoles, usesRegions, requiresAddresses bool
	// holdsIDs is set if no subject is an address, and the heading or the operator's mapping allows that.
	holdsIDs bool
	// hasPlainIDs is set if some ID has no number sign, so that one with it may have been commented out.
	hasPlainIDs bool
	firstUses   map[subjectRole]firstUse
}

type subjectRole struct {
	subject string
	role    auth.Role
}

type firstUse struct{ index, line int }

// LoadPeople reads the CSV file or the list of addresses at path. A repeated row counts once. The
// error lists every invalid row.
func (issuer *Issuer) LoadPeople(path string, options ListOptions) (List, error) {
	reader := &listReader{issuer: issuer, options: &options, regions: map[string]string{}, firstUses: map[subjectRole]firstUse{}}
	if err := reader.parseOptions(); err != nil {
		return List{}, err
	}
	if err := reader.loadTable(path); err != nil {
		return List{}, err
	}
	reader.removeTotals()
	if err := reader.inspectSubjects(); err != nil {
		return List{}, err
	}
	reader.inspectRoles()
	reader.inspectRegions()
	err := reader.table.VisitRows(reader.addRow)
	switch {
	case err != nil && (!options.SkipsInvalidRows || len(reader.People) == 0):
		return List{Notes: reader.Notes}, fmt.Errorf("no link was issued; correct these rows, or pass --skip-invalid-rows:\n%w", err)
	case err != nil:
		reader.addNote("Skipped these rows:\n%v", err)
	case len(reader.People) == 0:
		return List{}, fmt.Errorf("%s: no row follows the header, expected one per person", path)
	}
	return reader.List, nil
}

func (reader *listReader) addNote(format string, arguments ...any) {
	reader.Notes = append(reader.Notes, fmt.Sprintf(format, arguments...))
}

func (reader *listReader) parseOptions() (err error) {
	options, regionNames := reader.options, reader.issuer.Deployment.GetRegionNames()
	for value, region := range options.Regions {
		if reader.regions[csvtable.NormalizeKeyword(value)], err = csvtable.MatchKeyword("--map-region target", region, regionNames); err != nil {
			return err
		}
	}
	if _, err := csvtable.MatchKeyword("--region", options.Region, regionNames); err != nil {
		return err
	}
	reader.defaultRole, err = auth.ParseRole(cmp.Or(options.Role, auth.Attendee.String()))
	return err
}

func (reader *listReader) loadTable(path string) error {
	columns, err := reader.options.buildColumns()
	if err != nil {
		return err
	}
	text, err := csvtable.LoadText(path)
	if err != nil {
		return err
	}
	reader.table, err = csvtable.Parse(path, text, columns)
	if errors.Is(err, csvtable.ErrNoHeader) && len(reader.options.Columns) == 0 {
		if reader.table = parseAddressList(path, text); reader.table == nil {
			return fmt.Errorf("%w; name another with --column email=HEADING", err)
		}
	} else if err != nil {
		return err
	}
	for _, heading := range reader.options.IgnoredColumns {
		if !containsHeading(reader.table.Headings, heading) {
			return fmt.Errorf("--ignore-column is %q, expected one of the headings %q", heading, reader.table.Headings)
		}
	}
	for _, line := range reader.table.TitleLines {
		reader.addNote("Skipped line %d as a title, although it has an address or ID. If it is a person's row, move it below the header.", line)
	}
	var unused []string
	for _, position := range reader.table.GetUnusedPositions() {
		unused = append(unused, reader.table.Headings[position])
	}
	if len(unused) > 0 {
		reader.addNote("Read the subjects from %q, and ignored the columns %q.", reader.table.GetHeading(subjectColumn), unused)
	}
	return nil
}

func (reader *listReader) removeTotals() {
	reader.table.Rows = slices.DeleteFunc(reader.table.Rows, func(row csvtable.Row) bool {
		isTotal := !slices.ContainsFunc(row.Record, auth.IsAddress) && row.IsTotal()
		if isTotal {
			reader.addNote("Skipped the totals row in line %d.", row.Line)
		}
		return isTotal
	})
}

// inspectSubjects decides whether every subject must be an address. It refuses user names beside a
// column with each person's address, since a mail merge needs the address.
func (reader *listReader) inspectSubjects() error {
	table := reader.table
	heading, subjects := table.GetHeading(subjectColumn), table.GetValues(table.Positions[subjectColumn])
	hasUserNames, isMapped := containsHeading(userNameHeadings, heading), reader.options.isMapped(subjectColumn)
	allowsIDs := hasUserNames || isMapped || containsHeading([]string{"subject"}, heading)
	hasAddress := slices.ContainsFunc(subjects, auth.IsAddress)
	reader.holdsIDs, reader.requiresAddresses = allowsIDs && !hasAddress, hasAddress && (!allowsIDs || auth.IsAddress(subjects[0]))
	reader.hasPlainIDs = slices.ContainsFunc(subjects, func(subject string) bool { return subject[0] != '#' && !auth.IsAddress(subject) })
	if !hasUserNames || isMapped || hasAddress {
		return nil
	}
	for _, position := range table.GetUnusedPositions() {
		addresses := slices.DeleteFunc(table.GetValues(position), func(value string) bool { return !auth.IsAddress(value) })
		slices.Sort(addresses)
		other := table.Headings[position]
		if 2*len(slices.Compact(addresses)) > len(subjects) && !containsHeading(reader.options.IgnoredColumns, other) {
			return fmt.Errorf("%s: the column %q has user names and %q has addresses, expected one column of subjects; pass --column %q or --column %q",
				table.Name, heading, other, "email="+other, "subject="+heading)
		}
	}
	return nil
}

// inspectRoles ignores a role column of job titles: one with other values than roles, and with neither
// "attendee" nor "speaker". "Operator" and "Producer" are also job titles.
func (reader *listReader) inspectRoles() {
	var title string
	reader.usesRoles = reader.options.isMapped(roleColumn) || len(reader.options.AllowedRoles) > 0
	for _, value := range reader.table.GetValues(reader.table.Positions[roleColumn]) {
		role, err := auth.ParseRole(value)
		if err != nil {
			title = cmp.Or(title, value)
		}
		reader.usesRoles = reader.usesRoles || role == auth.Attendee || role == auth.Speaker
	}
	reader.usesRoles = reader.usesRoles || title == ""
	if !reader.usesRoles {
		reader.addNote("Ignored the column %q, because %q is not a role. Everyone has the role %v.",
			reader.table.GetHeading(roleColumn), title, reader.defaultRole)
	}
}

// inspectRegions ignores a region column in which no value is a region of the deployment.
func (reader *listReader) inspectRegions() {
	values := reader.table.GetValues(reader.table.Positions[regionColumn])
	regionNames := reader.issuer.Deployment.GetRegionNames()
	reader.usesRegions = len(values) == 0 || reader.options.isMapped(regionColumn) || len(reader.regions) > 0 ||
		slices.ContainsFunc(values, func(value string) bool { return containsHeading(regionNames, value) })
	if !reader.usesRegions {
		reader.addNote("Ignored the column %q, because it has none of the regions %s. To use it, pass --map-region %q.",
			reader.table.GetHeading(regionColumn), strings.Join(regionNames, ", "), values[0]+"=REGION")
	}
}

func (reader *listReader) addRow(row csvtable.Row) error {
	person, err := reader.readPerson(row)
	if err != nil {
		return err
	}
	claims, err := reader.issuer.ParsePerson(person)
	if err != nil {
		return err
	}
	if claims.Role != auth.Attendee && claims.Role != auth.Speaker && claims.Role != reader.defaultRole &&
		!slices.Contains(reader.options.AllowedRoles, claims.Role) {
		return fmt.Errorf("role of %s is %q; pass --allow-roles %v to issue this privileged link, or --ignore-column %q if it is a job title",
			claims.Subject, person.Role, claims.Role, reader.table.GetHeading(roleColumn))
	}
	key := subjectRole{claims.Subject, claims.Role}
	first, isRepeated := reader.firstUses[key]
	if !isRepeated {
		reader.firstUses[key], reader.People = firstUse{len(reader.People), row.Line}, append(reader.People, claims)
	} else if reader.People[first.index] != claims {
		return fmt.Errorf("%v %q is also in line %d with another name or region, expected one row per subject and role",
			claims.Role, claims.Subject, first.line)
	}
	return nil
}

func (reader *listReader) readPerson(row csvtable.Row) (Person, error) {
	cells := row.Cells
	person := Person{
		Subject: cells[subjectColumn], Role: reader.options.Role, Region: reader.options.Region, Language: reader.options.Language,
		Name: cmp.Or(cells[nameColumn], strings.TrimSpace(cells[firstNameColumn]+" "+cells[lastNameColumn]), cells[workerColumn]),
	}
	if person.Subject == "" && auth.IsAddress(cells[loginColumn]) {
		person.Subject = cells[loginColumn]
	}
	isID := person.Subject != "" && !auth.IsAddress(person.Subject)
	switch {
	case row.HasSplitCell, isID && !reader.holdsIDs && slices.ContainsFunc(row.Record, auth.IsAddress):
		return Person{}, fmt.Errorf("row is ambiguous: its cells %.40q do not fit the header; enclose a cell that contains the separator in quotes",
			row.Record)
	case strings.HasPrefix(person.Subject, "#") && (reader.hasPlainIDs || reader.requiresAddresses):
		return Person{}, fmt.Errorf("subject is %q, which could be an ID or a comment; put a space after the # of a comment", person.Subject)
	case isID && reader.requiresAddresses:
		return Person{}, fmt.Errorf("subject is %q, expected an email address as in the other rows", person.Subject)
	}
	if reader.usesRoles && cells[roleColumn] != "" {
		person.Role = cells[roleColumn]
		if _, err := auth.ParseRole(person.Role); err != nil {
			return Person{}, fmt.Errorf("%w; pass --ignore-column %q if it is a job title", err, reader.table.GetHeading(roleColumn))
		}
	}
	if reader.usesRegions && cells[regionColumn] != "" {
		region, isMapped := reader.regions[csvtable.NormalizeKeyword(cells[regionColumn])]
		if !isMapped {
			region = cells[regionColumn]
		}
		if _, err := csvtable.MatchKeyword("region", region, reader.issuer.Deployment.GetRegionNames()); err != nil {
			return Person{}, fmt.Errorf("%w; pass --map-region %q or --ignore-column %q", err, region+"=REGION", reader.table.GetHeading(regionColumn))
		}
		person.Region = cmp.Or(region, person.Region)
	}
	return person, nil
}
