"""Site planning: from a spreadsheet of sites and an elevation file to a scenario and a coverage page."""
