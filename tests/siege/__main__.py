import argparse
import tempfile

from . import __doc__
from .run import besiege

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=60, help="go on for this long, after every attack was made once")
parser.add_argument("--memory", type=int, default=512, help="MiB a node")
parser.add_argument("--threads", type=int, default=8, help="workers a node")
parser.add_argument("--keep", help="a folder for the nodes' data and logs")
options = parser.parse_args()
with tempfile.TemporaryDirectory() as folder:
    print(vars(options), besiege(options.keep or folder, options.seed, options.seconds, options.memory << 20, options.threads))
