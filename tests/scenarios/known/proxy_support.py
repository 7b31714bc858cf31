"""The fixtures of clients/support.py, whose module name this directory also uses."""

import pathlib
import runpy

start_proxy = runpy.run_path(str(pathlib.Path(__file__).resolve().parents[1] / "clients" / "support.py"))["start_proxy"]
