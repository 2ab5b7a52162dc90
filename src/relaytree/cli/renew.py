"""`relaytree renew`."""

from relaytree.cli.admin_client import JsonFlag
from relaytree.cli.admin_output import print_json
from relaytree.cli.process_options import ConfigDirectory
from relaytree.runtime.config import CA_CERTIFICATE_FILE, IDENTITY_FILE, load_config
from relaytree.runtime.identity import renew_certificates


def command(config_directory: ConfigDirectory, is_json: JsonFlag = False) -> None:
    """Issue a new key and certificate for every process. Old and new ones accept each other until the old expire."""
    load_config(config_directory)
    process_count, expiry_time = renew_certificates(config_directory)
    if is_json:
        print_json({"process_count": process_count, "expiry_time": expiry_time})
        return
    print(f"Renewed the certificates of the authority and of {process_count} processes until {expiry_time:%Y-%m-%d}.")
    print(f"1. Copy {CA_CERTIFICATE_FILE} and processes/NAME/{IDENTITY_FILE} to the machine of each process.")
    print(f"2. Restart the processes one at a time, and give {CA_CERTIFICATE_FILE} to HTTPS clients.")
