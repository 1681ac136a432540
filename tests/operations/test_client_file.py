import pytest

from qpunet.operations.client_file import ClientSettings, read_client_file
from qpunet.support.errors import InvalidInputError


@pytest.mark.parametrize("certificate", [None, "-----BEGIN-----\nAB+/=\n-----END-----\n"])
def test_a_file_saved_with_a_byte_order_mark_and_crlf_reads_back(tmp_path, certificate):
    settings = ClientSettings(("https://a:1", "https://[::1]:2"), "token", certificate)
    path = tmp_path / "client.toml"
    path.write_text(settings.format_toml(), encoding="utf-8-sig", newline="\r\n")
    assert read_client_file(path) == settings


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("endpoints = ", "cannot read"),
        ('endpoints = []\ntoken = "t"', "a list of URLs"),
        ('endpoints = ["http://a"]', "`token`"),
        ("version = 2", "version is 2"),
    ],
)
def test_a_bad_file_is_named_with_its_cause(tmp_path, text, expected_message):
    path = tmp_path / "client.toml"
    path.write_text(text)
    with pytest.raises(InvalidInputError, match=expected_message) as error:
        read_client_file(path)
    assert str(path) in str(error.value)
