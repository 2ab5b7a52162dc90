"""Curlew's locations. Coordinates and populations are rounded public figures."""

from typing import NamedTuple


class Location(NamedTuple):
    name: str
    latitude: float
    longitude: float
    population_millions: float = 0.0


# In descending order of population.
METROS = (
    Location("chicago", 41.88, -87.63, 9.3),
    Location("dallas", 32.78, -96.8, 8.1),
    Location("houston", 29.76, -95.37, 7.5),
    Location("atlanta", 33.75, -84.39, 6.3),
    Location("miami", 25.76, -80.19, 6.2),
    Location("detroit", 42.33, -83.05, 4.3),
    Location("minneapolis", 44.98, -93.27, 3.7),
    Location("tampa", 27.95, -82.46, 3.3),
    Location("st-louis", 38.63, -90.2, 2.8),
    Location("charlotte", 35.23, -80.84, 2.8),
    Location("orlando", 28.54, -81.38, 2.8),
    Location("san-antonio", 29.42, -98.49, 2.7),
    Location("austin", 30.27, -97.74, 2.5),
    Location("cincinnati", 39.1, -84.51, 2.3),
    Location("kansas-city", 39.1, -94.58, 2.2),
    Location("columbus", 39.96, -83.0, 2.2),
    Location("indianapolis", 39.77, -86.16, 2.1),
    Location("cleveland", 41.5, -81.69, 2.1),
    Location("nashville", 36.16, -86.78, 2.1),
    Location("virginia-beach", 36.85, -75.98, 1.8),
    Location("jacksonville", 30.33, -81.66, 1.7),
    Location("milwaukee", 43.04, -87.91, 1.6),
    Location("raleigh", 35.78, -78.64, 1.5),
    Location("oklahoma-city", 35.47, -97.52, 1.5),
    Location("louisville", 38.25, -85.76, 1.4),
    Location("richmond", 37.54, -77.44, 1.3),
    Location("memphis", 35.15, -90.05, 1.3),
    Location("birmingham", 33.52, -86.81, 1.2),
    Location("grand-rapids", 42.96, -85.67, 1.2),
    Location("tulsa", 36.15, -95.99, 1.0),
    Location("omaha", 41.26, -95.93, 1.0),
    Location("greenville", 34.85, -82.4, 1.0),
    Location("new-orleans", 29.95, -90.07, 1.0),
    Location("knoxville", 35.96, -83.92, 0.95),
    Location("baton-rouge", 30.45, -91.19, 0.87),
    Location("columbia", 34.0, -81.03, 0.86),
    Location("little-rock", 34.75, -92.29, 0.76),
    Location("des-moines", 41.59, -93.62, 0.74),
    Location("madison", 43.07, -89.4, 0.69),
    Location("wichita", 37.69, -97.34, 0.65),
)
# Towns that host a public cloud region.
ORIGIN_LOCATIONS = (
    Location("origin-ashburn", 39.04, -77.49),
    Location("origin-council-bluffs", 41.26, -95.86),
    Location("origin-midlothian", 32.48, -96.99),
    Location("origin-moncks-corner", 33.2, -80.01),
    Location("origin-new-albany", 40.08, -82.81),
    Location("origin-northlake", 41.92, -87.9),
    Location("origin-san-antonio", 29.48, -98.69),
    Location("origin-boydton", 36.67, -78.39),
)
