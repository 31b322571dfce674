# Outages: the budget when attendees move between cells
