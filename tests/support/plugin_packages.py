"""Writes the files that an installer leaves for a decoder plug-in or for a library."""

import importlib
import json


def write_files(directory, files):
    """Write each text of `files` under its path, which is relative to `directory`."""
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    importlib.invalidate_caches()


def install_distribution(
    site_directory, name, files, *, version=1, target=None, requirements=(), is_editable=False
):
    """Install `files` with a RECORD. With a `target`, the distribution provides `plugin:NAME`."""
    headers = [f"Name: {name}", f"Version: {version}", "Provides-Extra: fast"]
    headers += [f"Requires-Dist: {requirement}" for requirement in requirements]
    metadata = {
        "METADATA": "\n".join(headers) + "\n",
        "RECORD": "".join(f"{path},,\n" for path in files),
        "entry_points.txt": f"[qpunet.decoders]\n{name} = {target}\n" if target else "",
        "direct_url.json": json.dumps({"dir_info": {"editable": is_editable}}),
    }
    write_files(site_directory, {path: text for path, text in files.items() if text is not None})
    write_files(site_directory / f"{name}.dist-info", metadata)
