"""Generation of the built-in scenarios. Prices, delays, capacities and demand are assumptions."""
