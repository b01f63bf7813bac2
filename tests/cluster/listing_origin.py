from tests.cluster.listing_routes import run_listing

run_listing("shoal.origin")
