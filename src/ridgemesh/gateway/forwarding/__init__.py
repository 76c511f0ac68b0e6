"""The packets that cross the boundary, and their shares of the airtime."""
