"""When each sweep will start and finish. Forecasts are for display, and decide nothing."""
