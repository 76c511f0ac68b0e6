# Versioned records

In progress: teams are the first kind.
