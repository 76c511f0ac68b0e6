import compileall
import gc

import ridgemesh


def pytest_sessionstart(session):
    """Compile the package once. Under `PYTHONDONTWRITEBYTECODE`, each node process takes 0.5 s for it."""
    if not hasattr(session.config, "workerinput"):
        compileall.compile_dir(ridgemesh.__path__[0], quiet=2)


def pytest_collection_finish():
    gc.freeze()  # Each full collection would otherwise scan the thousands of collected cases.
