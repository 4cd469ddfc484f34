"""Expected failures that accept only the one failure that docs/user/known-issues.md describes."""

import contextlib

import pytest


class KnownIssueError(Exception):
    """The failure that a test of a known issue expects."""


def mark_known_issue(reason, is_race=False):
    """Returns the mark of a test that must raise KnownIssueError. If `is_race` is true, the test may also pass."""
    return pytest.mark.xfail(raises=KnownIssueError, strict=not is_race, reason=reason)


@contextlib.contextmanager
def expect_known_failure(*error_numbers):
    """Raises KnownIssueError for an OSError with one of `error_numbers` or, if there are none, for a failed assert."""
    try:
        yield
    except OSError as error:
        if error.errno not in error_numbers:
            raise
        raise KnownIssueError(str(error)) from error
    except AssertionError as error:
        if error_numbers:
            raise
        raise KnownIssueError(str(error)) from error
