# Minutes were read as a longitude

- **Found by** the testers of the clients and of the console, both models.
- **Symptom.** `sos send --location '46 33.499, 7 50.113'` sent a point 2,000 km away. The latitude `46° 33.499′` alone was also read as a point.
- **Cause.** `parse_location` took any four numbers for latitude, longitude, altitude and accuracy. `parse_coordinates` dropped the unit symbols before it matched.
- **Fix.** The symbols are part of the grammar, and a text that can be one angle is refused. An altitude needs a decimal point in both angles.
- **Test.** `tests/incident/test_coordinates_minutes.py`.
- **Cost.** `46 7` and `46, 7, 2140` are now refused as ambiguous.
