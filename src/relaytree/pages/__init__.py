"""Self-contained HTML pages: the dashboard and the reports are both lists of panels."""
